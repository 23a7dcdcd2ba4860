<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 http://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.purgedb</groupId>
    <artifactId>purgedb-parent</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>purgedb-test-support</artifactId>
  <description>Simulated disk, network, clock and metadata, for the simulator and the server's tests.</description>

  <dependencies>
    <dependency>
      <groupId>io.purgedb</groupId>
      <artifactId>purgedb-server</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>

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
  <artifactId>purgedb-system-tests</artifactId>
  <description>Tests and scenarios against separate node processes. Not part of the server.</description>

  <properties>
    <main.class>io.purgedb.system.scenario.ScenarioCommand</main.class>
    <!-- junit-platform.properties sets the parallelism of this module. -->
    <forkCount>1</forkCount>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.purgedb</groupId>
      <artifactId>purgedb-server</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.purgedb</groupId>
      <artifactId>purgedb-test-support</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.assertj</groupId>
      <artifactId>assertj-core</artifactId>
      <version>${assertj.version}</version>
      <scope>compile</scope>
      <exclusions>
        <!-- Only soft assertions and assumptions use it. -->
        <exclusion>
          <groupId>net.bytebuddy</groupId>
          <artifactId>byte-buddy</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>org.seleniumhq.selenium</groupId>
      <artifactId>selenium-chrome-driver</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.purgedb</groupId>
      <artifactId>purgedb-bench</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-shade-plugin</artifactId>
      </plugin>
    </plugins>
  </build>
</project>

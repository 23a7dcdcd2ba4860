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
  <artifactId>purgedb-simulator</artifactId>
  <description>Deterministic simulation of a cluster.</description>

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
  </dependencies>

  <build>
    <plugins>
      <!-- bin/simulate reads the class path from this file. -->
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <version>3.11.0</version>
        <executions>
          <execution>
            <phase>process-test-classes</phase>
            <goals>
              <goal>build-classpath</goal>
            </goals>
            <configuration>
              <outputFile>${project.build.directory}/class-path.txt</outputFile>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>

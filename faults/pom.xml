<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>keystone</groupId>
    <artifactId>keystone</artifactId>
    <version>0.4.1</version>
  </parent>
  <artifactId>keystone-faults</artifactId>
  <dependencies>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-transport</artifactId>
      <!-- The agent uses the copy of the process that it is loaded into. -->
      <scope>provided</scope>
    </dependency>
  </dependencies>
</project>

<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>keystone</groupId>
    <artifactId>keystone</artifactId>
    <version>0.4.1</version>
  </parent>
  <artifactId>keystone-store</artifactId>
  <dependencies>
    <dependency>
      <groupId>keystone</groupId>
      <artifactId>keystone-blob</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>keystone</groupId>
      <artifactId>keystone-simkit</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>

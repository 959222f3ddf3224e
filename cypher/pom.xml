<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>keystone</groupId>
    <artifactId>keystone</artifactId>
    <version>0.2.0</version>
  </parent>
  <artifactId>keystone-cypher</artifactId>
  <dependencies>
    <dependency>
      <groupId>keystone</groupId>
      <artifactId>keystone-model</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.neo4j</groupId>
      <artifactId>cypher-v25-antlr-parser</artifactId>
    </dependency>
  </dependencies>
</project>

<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>keystone</groupId>
    <artifactId>keystone</artifactId>
    <version>0.3.1</version>
  </parent>
  <artifactId>keystone-sim</artifactId>
  <properties>
    <!-- SimulationTest runs several seeds at once. -->
    <testHeap>6g</testHeap>
  </properties>

  <dependencies>
    <dependency>
      <groupId>keystone</groupId>
      <artifactId>keystone-proxy</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>keystone</groupId>
      <artifactId>keystone-node</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>keystone</groupId>
      <artifactId>keystone-simkit</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-simple</artifactId>
    </dependency>
  </dependencies>
  <build>
    <plugins>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
      </plugin>
    </plugins>
  </build>
</project>

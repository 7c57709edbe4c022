<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 http://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.switchback</groupId>
    <artifactId>switchback</artifactId>
    <version>0.8.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>switchback-stores-api</artifactId>
  <description>What an agent asks of a store</description>
  <dependencies>
    <dependency>
      <groupId>dev.switchback</groupId>
      <artifactId>switchback-protocol</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>

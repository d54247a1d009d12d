<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.twinlane</groupId>
    <artifactId>twinlane</artifactId>
    <version>0.7.0-SNAPSHOT</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>twinlane-market</artifactId>
  <description>Sources of ticks: readers of market data files, and a generator.</description>
  <dependencies>
    <dependency>
      <groupId>dev.twinlane</groupId>
      <artifactId>twinlane-feed</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.twinlane</groupId>
      <artifactId>twinlane-wire</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.apache.commons</groupId>
      <artifactId>commons-compress</artifactId>
      <version>1.28.0</version>
    </dependency>
    <dependency>
      <groupId>de.siegmar</groupId>
      <artifactId>fastcsv</artifactId>
      <version>4.1.0</version>
    </dependency>
    <dependency>
      <groupId>commons-io</groupId>
      <artifactId>commons-io</artifactId>
    </dependency>
  </dependencies>
</project>

<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.twinlane</groupId>
    <artifactId>twinlane</artifactId>
    <version>0.2.0-SNAPSHOT</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>twinlane-sim</artifactId>
  <description>The seeded simulator.</description>
  <dependencies>
    <dependency>
      <groupId>dev.twinlane</groupId>
      <artifactId>twinlane-fakes</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.twinlane</groupId>
      <artifactId>twinlane-node</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.twinlane</groupId>
      <artifactId>twinlane-exchange</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.twinlane</groupId>
      <artifactId>twinlane-admin</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.twinlane</groupId>
      <artifactId>twinlane-examples</artifactId>
      <version>${project.version}</version>
    </dependency>
    <!-- tools/mutants runs single tests with it. -->
    <dependency>
      <groupId>org.junit.platform</groupId>
      <artifactId>junit-platform-launcher</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>

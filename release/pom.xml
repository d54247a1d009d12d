<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.twinlane</groupId>
    <artifactId>twinlane</artifactId>
    <version>0.7.0-SNAPSHOT</version>
  </parent>
  <artifactId>twinlane-release</artifactId>
  <packaging>pom</packaging>
  <description>The archive that runs with only a JRE.</description>
  <dependencies>
    <dependency>
      <groupId>dev.twinlane</groupId>
      <artifactId>twinlane-cli</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
  <build>
    <finalName>twinlane-${project.version}</finalName>
    <plugins>
      <!-- Lays the API out as a Maven repository. The deploy plugin would refuse to work offline. -->
      <plugin>
        <artifactId>maven-antrun-plugin</artifactId>
        <version>3.1.0</version>
        <executions>
          <execution>
            <phase>prepare-package</phase>
            <goals>
              <goal>run</goal>
            </goals>
            <configuration>
              <target>
                <property name="sources" location="../runtime/api/src/main/java" />
                <property name="folder" location="target/maven/dev/twinlane/twinlane-api/${project.version}" />
                <property name="stem" value="${folder}/twinlane-api-${project.version}" />
                <delete dir="target/maven" />
                <delete dir="target/javadoc" />
                <copy file="../runtime/api/target/twinlane-api.jar" tofile="${stem}.jar" />
                <copy file="api-pom.xml" tofile="${stem}.pom">
                  <filterset>
                    <filter token="VERSION" value="${project.version}" />
                  </filterset>
                </copy>
                <jar basedir="${sources}" destfile="${stem}-sources.jar" modificationtime="2027-01-01T00:00:00" />
                <javadoc sourcepath="${sources}" classpathref="maven.compile.classpath" destdir="target/javadoc"
                    encoding="UTF-8" failonerror="true" additionalparam="-quiet -notimestamp -Xdoclint:all,-missing" />
                <jar basedir="target/javadoc" destfile="${stem}-javadoc.jar" modificationtime="2027-01-01T00:00:00" />
                <checksum algorithm="SHA-1" fileext=".sha1">
                  <fileset dir="${folder}" />
                </checksum>
              </target>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-assembly-plugin</artifactId>
        <version>3.7.1</version>
        <executions>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>single</goal>
            </goals>
            <configuration>
              <descriptors>
                <descriptor>assembly.xml</descriptor>
              </descriptors>
              <appendAssemblyId>false</appendAssemblyId>
              <tarLongFileMode>posix</tarLongFileMode>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>

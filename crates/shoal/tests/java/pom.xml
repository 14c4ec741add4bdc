<project xmlns="http://maven.apache.org/POM/4.0.0">
  <!-- Only a list of jars, which `cargo xtask test` fetches: the official client and its codecs. -->
  <modelVersion>4.0.0</modelVersion>
  <groupId>shoal</groupId>
  <artifactId>java-client</artifactId>
  <version>1</version>
  <dependencies>
    <dependency><groupId>org.apache.kafka</groupId><artifactId>kafka-clients</artifactId><version>4.4.0</version></dependency>
    <dependency><groupId>org.slf4j</groupId><artifactId>slf4j-simple</artifactId><version>1.7.36</version></dependency>
  </dependencies>
</project>

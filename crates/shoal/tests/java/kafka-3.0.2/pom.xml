<project xmlns="http://maven.apache.org/POM/4.0.0">
  <!-- Only a list of jars: a broker of Kafka 3, with ZooKeeper. -->
  <modelVersion>4.0.0</modelVersion>
  <groupId>shoal</groupId>
  <artifactId>kafka-3</artifactId>
  <version>1</version>
  <dependencies>
    <dependency><groupId>org.apache.kafka</groupId><artifactId>kafka_2.13</artifactId><version>3.0.2</version></dependency>
    <dependency><groupId>org.slf4j</groupId><artifactId>slf4j-simple</artifactId><version>1.7.36</version></dependency>
  </dependencies>
</project>

// Sarama, with the old request versions that it uses unless it is told the broker's. See ../../README.md.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/IBM/sarama"
)

func main() {
	brokers, config := strings.Split(os.Args[1], ","), sarama.NewConfig()
	config.Producer.Compression = sarama.CompressionZSTD
	config.Producer.Return.Successes = true
	config.Consumer.Offsets.Initial = sarama.OffsetOldest
	config.Consumer.Offsets.AutoCommit.Interval = 100 * time.Millisecond
	switch os.Args[2] {
	case "create":
		topic := sarama.TopicDetail{NumPartitions: 3, ReplicationFactor: 3}
		must(0, must(sarama.NewClusterAdmin(brokers, config)).CreateTopic("trips", &topic, false))
	case "produce":
		var records []*sarama.ProducerMessage
		for number := must(strconv.Atoi(os.Args[3])); number < must(strconv.Atoi(os.Args[4])); number++ {
			key := sarama.StringEncoder(strconv.Itoa(number))
			value := key + sarama.StringEncoder(strings.Repeat(" freight", 20))
			records = append(records, &sarama.ProducerMessage{Topic: "trips", Key: key, Value: value})
		}
		must(0, must(sarama.NewSyncProducer(brokers, config)).SendMessages(records))
	case "consume":
		ctx, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
		group := must(sarama.NewConsumerGroup(brokers, "dispatch", config))
		defer group.Close()
		for ctx.Err() == nil {
			if err := group.Consume(ctx, []string{"trips"}, printer{}); err != nil {
				log.Print(err)
			}
		}
	}
}

type printer struct{}

func (printer) Setup(sarama.ConsumerGroupSession) error   { return nil }
func (printer) Cleanup(sarama.ConsumerGroupSession) error { return nil }

func (printer) ConsumeClaim(session sarama.ConsumerGroupSession, claim sarama.ConsumerGroupClaim) error {
	for record := range claim.Messages() {
		fmt.Printf("@%s\n", record.Value)
		session.MarkMessage(record, "")
	}
	return nil
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// franz-go, whose stock assignor is cooperative. See ../../README.md.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
)

func main() {
	seeds := kgo.SeedBrokers(strings.Split(os.Args[1], ",")...)
	ctx, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	switch os.Args[2] {
	case "create":
		must(kadm.NewClient(must(kgo.NewClient(seeds))).CreateTopic(ctx, 3, 3, nil, "trips"))
	case "produce":
		client := must(kgo.NewClient(seeds, kgo.ProducerBatchCompression(kgo.SnappyCompression())))
		var records []*kgo.Record
		for number := must(strconv.Atoi(os.Args[3])); number < must(strconv.Atoi(os.Args[4])); number++ {
			key := strconv.Itoa(number)
			value := key + strings.Repeat(" freight", 20)
			records = append(records, &kgo.Record{Topic: "trips", Key: []byte(key), Value: []byte(value)})
		}
		must(0, client.ProduceSync(ctx, records...).FirstErr())
	case "consume":
		often := kgo.AutoCommitInterval(100 * time.Millisecond)
		client := must(kgo.NewClient(seeds, kgo.ConsumerGroup("dispatch"), kgo.ConsumeTopics("trips"), often))
		defer client.Close()
		for ctx.Err() == nil {
			client.PollFetches(ctx).EachRecord(func(record *kgo.Record) { fmt.Printf("@%s\n", record.Value) })
		}
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A loop of transactions with franz-go. See ../../README.md.
package main

import (
	"context"
	"log"
	"os"
	"strings"

	"github.com/twmb/franz-go/pkg/kgo"
)

func main() {
	ctx, name := context.Background(), os.Args[2]
	session, err := kgo.NewGroupTransactSession(
		kgo.SeedBrokers(strings.Split(os.Args[1], ",")...),
		kgo.TransactionalID(name),
		kgo.ConsumerGroup("billing"),
		kgo.InstanceID(name),
		kgo.ConsumeTopics("trips"),
		kgo.FetchIsolationLevel(kgo.ReadCommitted()),
	)
	check(err)
	// This fences the last run, whose open transaction would otherwise hold back the group's offsets.
	_, _, err = session.Client().ProducerID(ctx)
	check(err)
	for count := 1; ; count++ {
		trips := session.PollRecords(ctx, 10)
		check(session.Begin())
		written := kgo.AbortingFirstErrPromise(session.Client())
		trips.EachRecord(func(trip *kgo.Record) {
			invoice := &kgo.Record{Topic: "invoices", Key: append([]byte("invoice-"), trip.Value...), Value: trip.Value}
			session.Produce(ctx, invoice, written.Promise())
		})
		_, err := session.End(ctx, kgo.TransactionEndTry(written.Err() == nil && count%7 != 0))
		check(err)
	}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// Writes the time twice a second, and prints what its group reads.
const { Kafka, logLevel } = require('kafkajs')

const [broker, password] = process.argv.slice(2)
const sasl = { mechanism: 'scram-sha-256', username: 'good', password }
const kafka = new Kafka({ brokers: [broker], sasl, logLevel: logLevel.NOTHING })

async function main() {
  const [producer, consumer] = [kafka.producer(), kafka.consumer({ groupId: 'KafkaJS' })]
  await producer.connect()
  await consumer.subscribe({ topic: 't' })
  await consumer.run({ eachMessage: async ({ message }) => console.log(`${message.value}`) })
  for (;;) {
    await producer.send({ topic: 't', messages: [{ value: `KafkaJS ${Date.now() / 1000}` }] }).catch(() => {})
    await new Promise((resolve) => setTimeout(resolve, 500))
  }
}

main()

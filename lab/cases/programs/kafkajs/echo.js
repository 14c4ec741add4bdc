// Writes the time twice a second, and prints what all of its groups have read.
const { Kafka, logLevel } = require('kafkajs')

const [broker, password] = process.argv.slice(2)
const sasl = { mechanism: 'scram-sha-256', username: 'good', password }
const kafka = new Kafka({ brokers: [broker], sasl, logLevel: logLevel.NOTHING })

const GROUPS = 10
const readers = {}

async function consume(group) {
  const consumer = kafka.consumer({ groupId: `KafkaJS ${group}` })
  await consumer.subscribe({ topic: 't' })
  await consumer.run({
    eachMessage: async ({ message: { value } }) => {
      if ((readers[value] ??= new Set()).add(group).size === GROUPS) console.log(`${value}`)
    },
  })
}

async function main() {
  const producer = kafka.producer()
  await Promise.all([producer.connect(), ...Array.from({ length: GROUPS }, (_, group) => consume(group))])
  for (;;) {
    await producer.send({ topic: 't', messages: [{ value: `KafkaJS ${Date.now() / 1000}` }] }).catch(() => {})
    await new Promise((resolve) => setTimeout(resolve, 500))
  }
}

main()

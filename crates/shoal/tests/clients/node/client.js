// KafkaJS. See ../README.md.

const { CompressionTypes, Kafka, logLevel } = require('kafkajs')

const [bootstrap, step, ...numbers] = process.argv.slice(2)
const kafka = new Kafka({ brokers: bootstrap.split(','), logLevel: logLevel.WARN })

const steps = {
  async create() {
    const admin = kafka.admin()
    await admin.connect()
    await admin.createTopics({ topics: [{ topic: 'trips', numPartitions: 3, replicationFactor: 3 }] })
    await admin.disconnect()
  },

  async produce(from, to) {
    const producer = kafka.producer()
    await producer.connect()
    const keys = Array.from({ length: to - from }, (_, index) => `${from + index}`)
    const messages = keys.map(key => ({ key, value: key + ' freight'.repeat(20) }))
    await producer.send({ topic: 'trips', compression: CompressionTypes.GZIP, messages })
    await producer.disconnect()
  },

  async consume() {
    const consumer = kafka.consumer({ groupId: 'dispatch', maxWaitTimeInMs: 500 })
    process.on('SIGTERM', () => consumer.disconnect().then(() => process.exit()))
    await consumer.connect()
    await consumer.subscribe({ topic: 'trips', fromBeginning: true })
    await consumer.run({ eachMessage: async ({ message }) => console.log(`@${message.value}`) })
  },
}

steps[step](...numbers.map(Number))

"""librdkafka's mock brokers and a producer, in this process. The brokers listen on loopback."""

import ctypes
import json
import sys
from ctypes import c_char_p, c_size_t, c_void_p

LIBRARY = ctypes.CDLL(f"{sys.prefix}/lib/librdkafka.so.1")
PRODUCER_TYPE = 0
COPY_FLAG = 2
METADATA_API_KEY = 3


def create_object(function_name, *arguments):
    function = LIBRARY[f"rd_kafka_{function_name}"]
    function.restype = c_void_p
    pointer = c_void_p(function(*arguments))
    assert pointer, function_name
    return pointer


def call_checked(function_name, *arguments):
    code = getattr(LIBRARY, f"rd_kafka_{function_name}")(*arguments)
    assert code == 0, f"{function_name} returned {code}"


def create_producer(properties):
    configuration = create_object("conf_new")
    error = ctypes.create_string_buffer(512), c_size_t(512)
    for name, value in {"log_level": "0", **properties}.items():
        call_checked("conf_set", configuration, name.encode(), value.encode(), *error)
    return create_object("new", PRODUCER_TYPE, configuration, *error)


def encode_payload(payload):
    """Returns the data and size arguments for None, bytes, text or a JSON object."""
    text = json.dumps(payload) if isinstance(payload, dict) else payload
    data = text.encode() if isinstance(text, str) else text
    return data, c_size_t(len(data or b""))


class KafkaCluster:
    """The broker IDs start at 1. A partition keeps only its last 5 MB."""

    def __init__(self, broker_count=1, producer_properties=None):
        self.owner = create_producer({})
        self.handle = create_object("mock_cluster_new", self.owner, broker_count)
        LIBRARY.rd_kafka_mock_group_initial_rebalance_delay_ms(self.handle, 200)
        addresses = create_object("mock_cluster_bootstraps", self.handle)
        self.brokers = ctypes.cast(addresses, c_char_p).value.decode()
        self.producer = create_producer(
            {
                "bootstrap.servers": self.brokers,
                "enable.idempotence": "true",
                "reconnect.backoff.max.ms": "200",
                "message.max.bytes": "100000000",
                "compression.type": "zstd",
                **(producer_properties or {}),
            }
        )
        self.topics = {}

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.close_producer()
        LIBRARY.rd_kafka_mock_cluster_destroy(self.handle)
        LIBRARY.rd_kafka_destroy(self.owner)

    def close_producer(self):
        while self.topics:
            LIBRARY.rd_kafka_topic_destroy(self.topics.popitem()[1])
        if self.producer:
            LIBRARY.rd_kafka_destroy(self.producer)
            self.producer = None

    def create_topic(self, name, partition_count=1):
        call_checked("mock_topic_create", self.handle, name.encode(), partition_count, 1)
        self.topics[name] = create_object("topic_new", self.producer, name.encode(), None)

    def send_messages(self, topic, messages, partition=0):
        """Each message is a value or a pair of a key and a value. Waits for the brokers."""
        for message in messages:
            key, value = message if isinstance(message, tuple) else (None, message)
            payloads = *encode_payload(value), *encode_payload(key)
            call_checked("produce", self.topics[topic], partition, COPY_FLAG, *payloads, None)
        call_checked("flush", self.producer, 120_000)

    def stop_broker(self, broker_id):
        call_checked("mock_broker_set_down", self.handle, broker_id)

    def start_broker(self, broker_id):
        call_checked("mock_broker_set_up", self.handle, broker_id)

    def move_leader(self, topic, partition, broker_id):
        call_checked("mock_partition_set_leader", self.handle, topic.encode(), partition, broker_id)

    def omit_topic_ids(self):
        """As a broker before Kafka 2.8, so that another cluster's topic passes for this one's."""
        call_checked("mock_set_apiversion", self.handle, METADATA_API_KEY, 0, 9)

    def advertise_port(self, broker_id, port):
        LIBRARY.rd_kafka_mock_broker_set_host_port(self.handle, broker_id, b"127.0.0.1", port)

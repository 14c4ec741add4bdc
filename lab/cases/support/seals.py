"""The seals that a segment has before each batch, made without the broker's code."""

import struct

from shoal_rig.codec import crc32c

SEAL, OLD_SEAL = 8, 4
SEALED = 21  # The bytes of a batch that its seal covers.
PREAMBLE, KEY = 34, slice(6, 22)
WORD = 2**64 - 1


def siphash13(key: bytes, message: bytes) -> bytes:
    halves = struct.unpack("<QQ", key) * 2
    state = [
        half ^ it for half, it in zip(halves, struct.unpack(">4Q", b"somepseudorandomlygeneratedbytes"), strict=True)
    ]

    def mix() -> None:
        for sum_, other, bits, turns in (0, 1, 13, True), (2, 3, 16, False), (0, 3, 21, False), (2, 1, 17, True):
            state[sum_] = state[sum_] + state[other] & WORD
            state[other] = (state[other] << bits & WORD | state[other] >> 64 - bits) ^ state[sum_]
            if turns:
                state[sum_] = state[sum_] << 32 & WORD | state[sum_] >> 32

    for (word,) in struct.iter_unpack("<Q", message + bytes(7 - len(message) % 8) + bytes([len(message)])):
        state[3] ^= word
        mix()
        state[0] ^= word
    state[2] ^= 0xFF
    mix(), mix(), mix()
    return struct.pack("<Q", state[0] ^ state[1] ^ state[2] ^ state[3])


def with_seal(records: bytes, key: bytes, position: int) -> bytes:
    return siphash13(key, struct.pack("<Q", position) + records[:SEALED]) + records


def key_without_a_secret(file_number: int) -> bytes:
    """What a file's key would be if the broker had drawn no secret."""
    return b"".join(siphash13(bytes(16), struct.pack("<QB", file_number, half)) for half in (0, 1))


def with_old_seal(records: bytes, file_number: int, position: int) -> bytes:
    """As before cluster version 12."""
    reversed_number = int(f"{file_number % 2**32:032b}"[::-1], 2)
    return struct.pack("<I", crc32c(records[:SEALED]) ^ position ^ reversed_number) + records

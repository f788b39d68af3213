"""Encryption of the credentials in a backup's configuration, under the newest radio key."""

import base64
import hashlib

import msgspec
from cryptography.fernet import Fernet, InvalidToken, MultiFernet
from msgspec.structs import replace

from rokstad.configuration.model import Configuration
from rokstad.protocol.link import MASTER_KEY_BYTES

# The document that holds a Fernet token of the complete documents of `_SECRET_FIELDS`.
ENCRYPTED_DOCUMENT = "encrypted/1"
# An empty document, which marks a configuration that was restored without its credentials.
_OMISSION_DOCUMENT = "undecrypted/1"
# By document, the field that contains credentials. The URL of a webhook is one too.
_SECRET_FIELDS = {"alarms": "channels", "mqtt": "broker"}


def encrypt_secrets(configuration: Configuration, radio_key: bytes) -> Configuration:
    """Return a configuration whose channels and broker are only in `ENCRYPTED_DOCUMENT`."""
    documents, originals = dict(configuration.documents), {}
    for name in sorted(documents.keys() & _SECRET_FIELDS.keys()):
        fields = msgspec.msgpack.decode(documents[name], type=dict[str, msgspec.Raw])
        if fields.pop(_SECRET_FIELDS[name], None) is not None:
            originals[name], documents[name] = documents[name], msgspec.msgpack.encode(fields)
    if originals:
        plaintext = msgspec.msgpack.encode(originals)
        documents[ENCRYPTED_DOCUMENT] = _create_cipher(radio_key).encrypt(plaintext)
    return replace(configuration, documents=documents)


def decrypt_secrets(configuration: Configuration, radio_key: bytes) -> tuple[Configuration, bool]:
    """Return the original and True, or without its key the unencrypted part and False."""
    documents = dict(configuration.documents)
    try:
        plaintext = _create_cipher(radio_key).decrypt(documents.pop(ENCRYPTED_DOCUMENT))
    except InvalidToken:
        return replace(configuration, documents=documents | {_OMISSION_DOCUMENT: b""}), False
    originals = msgspec.msgpack.decode(plaintext, type=dict[str, bytes])
    return replace(configuration, documents=documents | originals), True


def create_key_check(radio_key: bytes) -> bytes:
    """Return a token that reveals nothing, and that only the newest of `radio_key` accepts."""
    return _create_cipher(radio_key).encrypt(b"")


def matches_key_check(token: bytes, radio_key: bytes) -> bool:
    try:
        return bool(radio_key) and not _create_cipher(radio_key).decrypt(token)
    except InvalidToken:
        return False


def lacks_secrets(configuration: Configuration, backup: Configuration, radio_key: bytes) -> bool:
    """Return whether a restore has omitted credentials of `backup` that were not set again."""
    if (
        _OMISSION_DOCUMENT not in configuration.documents
        or ENCRYPTED_DOCUMENT not in backup.documents
    ):
        return False
    original, is_decrypted = decrypt_secrets(backup, radio_key)
    present = _list_secret_documents(configuration)
    return not (_list_secret_documents(original) <= present if is_decrypted else present)


def _list_secret_documents(configuration: Configuration) -> set[str]:
    return {
        name
        for name in configuration.documents.keys() & _SECRET_FIELDS.keys()
        if msgspec.msgpack.decode(configuration.documents[name]).get(_SECRET_FIELDS[name])
    }


def _create_cipher(radio_key: bytes) -> MultiFernet:
    keys = (
        hashlib.blake2s(key=radio_key[start : start + MASTER_KEY_BYTES], person=b"backup").digest()
        for start in reversed(range(0, len(radio_key), MASTER_KEY_BYTES))
    )
    return MultiFernet([Fernet(base64.urlsafe_b64encode(key)) for key in keys])

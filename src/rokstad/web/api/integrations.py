"""The routes that configure notification channels and the MQTT feed."""

import structlog
from fastapi import APIRouter, HTTPException, Request, Response, status
from msgspec.structs import replace

from rokstad.alarms.channels import MAX_CHANNEL_COUNT, Channel
from rokstad.alarms.settings import AlarmSettings, AlarmSettingsHandle, find_channel, remove_channel
from rokstad.context.documents import DocumentHandle
from rokstad.delivery.selection import Selection
from rokstad.delivery.serving.service import DeliveryService
from rokstad.errors import InvalidInputError
from rokstad.net.outbound import get_tls_context
from rokstad.notifications.mqtt.settings import BrokerSettings, FeedSettings
from rokstad.notifications.senders import NotificationError, NotificationSender
from rokstad.web.api.bodies import JsonBody
from rokstad.web.api.responses import encode_json_response
from rokstad.web.auth.authentication import Admin

_CHANNEL_BODY = JsonBody[Channel](Channel)
_BROKER_BODY = JsonBody[BrokerSettings](BrokerSettings)
_logger = structlog.get_logger()


def create_channel_router(
    settings: AlarmSettingsHandle, sender: NotificationSender, delivery: DeliveryService
) -> APIRouter:
    """Return the routes of the webhook and email channels."""
    router = APIRouter(prefix="/api/v1/alarms/channels", tags=["alarms"])

    @router.get("")
    async def list_channels(_caller: Admin) -> Response:
        """The channels, without their credentials."""
        channels = [channel.redact_secrets() for channel in settings.get_value().channels]
        return encode_json_response({"channels": channels})

    @router.post("", openapi_extra=_CHANNEL_BODY.openapi)
    async def set_channel(caller: Admin, request: Request) -> Response:
        """Create a channel, or replace the one of the same name, which keeps its unsent events."""
        channel = await _CHANNEL_BODY.read_value(request)
        get_tls_context(channel.ca_certificate)
        (await delivery.get_catalog()).select_installations(Selection(dams=channel.dams))

        def add_channel(settings: AlarmSettings) -> AlarmSettings:
            others = [other for other in settings.channels if other.name != channel.name]
            if len(others) >= MAX_CHANNEL_COUNT:
                raise InvalidInputError(f"at most {MAX_CHANNEL_COUNT} channels are allowed")
            return replace(settings, channels=(*others, channel))

        await settings.update_value(add_channel)
        _logger.info("notification_channel_set", user=caller.name, channel=channel.name)
        return encode_json_response(channel.redact_secrets())

    @router.delete("/{name}", status_code=status.HTTP_204_NO_CONTENT)
    async def delete_channel(caller: Admin, name: str) -> None:
        """Delete a channel and discard its unsent events."""
        await settings.update_value(
            lambda value: replace(value, channels=remove_channel(value.channels, name))
        )
        _logger.info("notification_channel_deleted", user=caller.name, channel=name)

    @router.post("/{name}/test", status_code=status.HTTP_204_NO_CONTENT)
    async def test_channel(_caller: Admin, name: str) -> None:
        """Send a test notification from the answering node. A failure has status 424."""
        channel = find_channel(settings.get_value().channels, name)
        try:
            await sender.send_test_notification(channel)
        except NotificationError as error:
            detail = f"channel {name!r} failed: {error}"
            raise HTTPException(status.HTTP_424_FAILED_DEPENDENCY, detail) from None

    return router


def create_mqtt_router(settings: DocumentHandle[FeedSettings]) -> APIRouter:
    """Return the routes of the MQTT feed."""
    router = APIRouter(prefix="/api/v1/mqtt", tags=["mqtt"])

    @router.get("")
    async def get_broker(_caller: Admin) -> Response:
        """The broker without its password, or null while the feed is off."""
        broker = settings.get_value().broker
        return encode_json_response({"broker": broker and broker.redact_secrets()})

    @router.put("", openapi_extra=_BROKER_BODY.openapi)
    async def enable_feed(caller: Admin, request: Request) -> Response:
        """Start the feed or change its broker. With `start`, it restarts from there."""
        broker = await _BROKER_BODY.read_value(request)
        get_tls_context(broker.ca_certificate)
        await settings.update_value(lambda value: value.replace_broker(broker))
        _logger.info("mqtt_feed_enabled", user=caller.name, host=broker.host)
        return encode_json_response({"broker": broker.redact_secrets()})

    @router.delete("", status_code=status.HTTP_204_NO_CONTENT)
    async def disable_feed(caller: Admin) -> None:
        """Stop the feed and discard its position."""
        await settings.update_value(lambda value: value.replace_broker(None))
        _logger.info("mqtt_feed_disabled", user=caller.name)

    return router

"""The names of columns and header lines that tell one series from another."""

import re

# What a label identifies. "serial" is a device, which another can replace.
LABEL_NAME = (
    r"(?:(?:monitoring|measuring|measurement|observation|logger|device)[ _-]?)?"
    r"(?P<subject>site|dam|location|station|well|borehole|hole|standpipe|piezometer|point|gauge"
    r"|instrument|sensor|channel|tag|variable|parameter|logger|device|plot title|serial|s/?n"
    r"|bore|weir|flume|drain|stasjon|brønn|målepunkt)"
    r"[ _-]?(?P<suffix>name|id|no\.?|nr\.?|number|code|#)?"
)
LABEL_NAME_PATTERN = re.compile(LABEL_NAME, re.IGNORECASE)
# The subject of a serial number.
SERIAL_SUBJECT = "serial"
# The subjects that contain many stations.
AREA_SUBJECTS = ("site", "dam")
# The subjects that are one position, whose device can be replaced.
POSITION_SUBJECTS = (
    *("location", "station", "well", "borehole", "bore", "hole", "standpipe", "point"),
    *("weir", "flume", "drain", "stasjon", "brønn", "målepunkt"),
)
# The subjects that are a device, which another can replace.
DEVICE_SUBJECTS = ("logger", "device")
# The subject of a channel or name beside an explicit sensor id. It can change over time.
ATTRIBUTE_SUBJECT = "attribute"
# An instrument's tag, such as "PZ-1".
TAG_PATTERN = re.compile(r"[^\W\d_][\w/-]{0,20}[ .]?\d{1,4}[A-Za-z]?")
# The key of a line that has only a tag.
TITLE_KEY = "title"
# The end of the key of a line that identifies something.
IDENTIFIER_KEY_PATTERN = re.compile(r"(?<![a-z])(id|name|navn|no|nr|number|code)\.?$", re.I)
# A word in the name of a column or line that describes a reading or a file, and never its sensor.
METADATA_NAME_PATTERN = re.compile(
    r"(?i:(?<![a-z])(?:quality|qc|qa|flag|status|grade|comment|remark|note|message|msg|packet"
    r"|batch|upload|download|export|request|transaction|session|gateway|operator|user|technician"
    r"|firmware|software|version|program|file(?:name)?|project|job|report|model)s?"
    r"|(?<![a-z])(?:periode?|season|year|quarter|month|week|kvartal|måned|uke)(?:\W*n[or]\.?)?$)"
    r"(?![a-z])"
)


def get_subject(match: re.Match[str]) -> str:
    """Return the subject in a match of `LABEL_NAME`, in lower case."""
    subject = match["subject"].lower()
    return SERIAL_SUBJECT if subject in ("sn", "s/n") else subject

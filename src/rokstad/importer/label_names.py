"""The names of columns and header lines that tell one series from another."""

import re

# What a label identifies. "serial" is a device, which another can replace.
LABEL_NAME = (
    r"(?:(?:monitoring|measuring|measurement|observation|logger|device)[ _-]?)?"
    r"(?P<subject>site|dam|location|station|well|borehole|hole|standpipe|piezometer|point|gauge"
    r"|instrument|sensor|channel|tag|variable|parameter|logger|device|plot title|serial|s/?n"
    r"|stasjon|brønn|målepunkt)"
    r"[ _-]?(?P<suffix>name|id|no\.?|nr\.?|number|code|#)?"
)
LABEL_NAME_PATTERN = re.compile(LABEL_NAME, re.IGNORECASE)
# The subject of a serial number.
SERIAL_SUBJECT = "serial"
# The subjects that contain many stations.
AREA_SUBJECTS = ("site", "dam")


def get_subject(match: re.Match[str]) -> str:
    """Return the subject in a match of `LABEL_NAME`, in lower case."""
    subject = match["subject"].lower()
    return SERIAL_SUBJECT if subject in ("sn", "s/n") else subject

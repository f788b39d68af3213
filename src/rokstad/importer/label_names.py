"""The conventional names of columns and header lines. Each pattern is for `split_words`."""

import re

# A name that says what a series belongs to. Without a suffix, a column can also have its state.
LABEL_NAME_PATTERN = re.compile(
    r"(?:(?:monitoring|measuring|measurement|observation|logger|device) )?"
    r"(?P<subject>site|dam|location|station|well|borehole|bore|hole|standpipe|piezometer|point"
    r"|gauge|instrument|sensor|channel|tag|variable|parameter|plot title|stasjon|brønn|målepunkt)"
    r"(?: ?(?P<suffix>name|id|no|nr|number|code|#))?"
)
# The end of a name under which integers identify something.
IDENTIFIER_NAME_PATTERN = re.compile(r"(^| )(id|name|no|nr|number|code|serial|s ?n|unit|#)$")
# A name that describes a reading, and never its sensor.
ANNOTATION_NAME_PATTERN = re.compile(
    r"^(qc|qa|flag|quality) |^state$"
    r"|(^| )(qc|qa|flag|quality|qualifier|status|comment|remark|note|kommentar|merknad)s?( code)?$"
)


def split_words(name: str) -> str:
    """Return the words of `name` in lower case, as "point id" for "PointID" and "Point_id."."""
    return " ".join(re.findall(r"[^\W_]+|#", re.sub(r"(?<=[a-z])(?=[A-Z])", " ", name).lower()))

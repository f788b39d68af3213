"""Parsing of a formula's text into a postfix program and its operands.

The text is split into tokens, and its operands are replaced by placeholders. `ast` parses the
resulting template, which formulas of one shape share. No code is compiled or executed.
"""

import ast
import math
import re
import threading
from collections.abc import Iterator
from functools import lru_cache
from typing import NamedTuple

from rokstad.errors import InvalidInputError

# Postfix steps: the index of an input, `CONSTANT`, or the name of an operation.
Program = tuple[int | str, ...]
# The step that pushes the next unused constant.
CONSTANT = "constant"

MAX_EXPRESSION_LENGTH = 8192
MAX_TOKEN_COUNT = 1000
# The depth of nested operations. A chain such as `a + b + c` is one level.
MAX_DEPTH = 50

UNARY_FUNCTIONS = (
    *("abs", "sqrt", "cbrt", "exp", "ln", "log10", "sin", "cos", "tan"),
    *("asin", "acos", "atan", "sinh", "tanh", "degrees", "radians"),
)
# By name: the binary operation that combines the arguments of a function that takes any number.
_REDUCTIONS = {"min": "min", "max": "max", "hypot": "hypot", "sum": "add"}
FUNCTIONS = (*UNARY_FUNCTIONS, *_REDUCTIONS, "pow")
_OPERATORS: dict[type[ast.AST], str] = {
    ast.Add: "add",
    ast.Sub: "subtract",
    ast.Mult: "multiply",
    ast.Div: "divide",
    ast.Pow: "power",
}
# Includes the characters that a word processor substitutes.
_SYMBOLS = {symbol: symbol for symbol in ("**", *"+-*/(),")} | {
    "^": "**",
    "\N{MINUS SIGN}": "-",
    "\N{EN DASH}": "-",
    "\N{MULTIPLICATION SIGN}": "*",
    "\N{MIDDLE DOT}": "*",
}
_NAME_PATTERN = re.compile(r"[^\W\d]\w*")
QUOTED_PATTERN = re.compile(r""""(?:[^"]|"")*"|'(?:[^']|'')*'|\u201c[^\u201d]*\u201d""")
_TOKEN_PATTERN = re.compile(
    rf"""(?P<quoted>{QUOTED_PATTERN.pattern})(?:\.(?P<attribute>{_NAME_PATTERN.pattern}))?
    |(?P<number>(?:[0-9]+\.?[0-9]*|\.[0-9]+)(?:[eE][+-]?[0-9]+)?)
    |(?P<name>{_NAME_PATTERN.pattern})(?P<call>(?=\s*\())?
    |\*\*|\S""",
    re.VERBOSE,
)
_DECIMAL_COMMA_PATTERN = re.compile(r"[0-9],[0-9]")
# In some releases of Python 3.11, concurrent parses raise `SystemError` (CPython issue 106905).
_PARSER_LOCK = threading.Lock()


class Name(NamedTuple):
    """A named constant. With `sensor_id`, it is written as an attribute of that sensor."""

    name: str
    sensor_id: str | None = None


class Expression(NamedTuple):
    """`constants` has an element per `CONSTANT` step, and `sensor_ids` one per input."""

    program: Program
    constants: tuple[float | Name, ...]
    sensor_ids: tuple[str, ...]


class _TemplateError(Exception):
    def __init__(self, offset: int, reason: str) -> None:
        self.offset, self.reason = offset, reason


def list_quoted_ids(text: str) -> list[str]:
    """Return the sensor ids in a valid expression, in a tenth of the time of parsing it."""
    return list(map(_remove_quotes, QUOTED_PATTERN.findall(text)))


def parse_expression(text: str) -> Expression:
    """Return the parts of `text`, or raise `InvalidInputError` with the position of the fault."""
    if len(text) > MAX_EXPRESSION_LENGTH:
        raise InvalidInputError(
            f"expression must have at most {MAX_EXPRESSION_LENGTH} characters, got {len(text)}"
        )
    tokens = list(_TOKEN_PATTERN.finditer(text))
    if not 1 <= len(tokens) <= MAX_TOKEN_COUNT:
        raise InvalidInputError(
            f"expression must have 1 to {MAX_TOKEN_COUNT} operands, operators and parentheses, "
            f"got {len(tokens)}"
        )
    constants: list[float | Name] = []
    input_indices: dict[str, int] = {}
    words = []
    for token in tokens:
        word = "c"
        if quoted := token["quoted"]:
            sensor_id = _remove_quotes(quoted)
            if token["attribute"]:
                constants.append(Name(token["attribute"], sensor_id))
            else:
                word = f"s{input_indices.setdefault(sensor_id, len(input_indices))}"
        elif token["number"]:
            constants.append(_parse_number(token))
        elif token["call"] is not None:
            word = _parse_function_name(token)
        elif token["name"]:
            constants.append(math.pi if token[0] == "pi" else Name(token[0]))
        else:
            word = _parse_symbol(token)
        words.append(word)
    try:
        program = _parse_template(" ".join(words))
    except _TemplateError as error:
        index = " ".join(words).count(" ", 0, error.offset)
        raise _create_syntax_error(tokens[index], error.reason) from None
    return Expression(program, tuple(constants), tuple(input_indices))


def _remove_quotes(quoted: str) -> str:
    return quoted[1:-1].replace(2 * quoted[-1], quoted[-1])


def _parse_number(token: re.Match[str]) -> float:
    if not math.isfinite(number := float(token[0])):
        raise _create_syntax_error(token, "the number exceeds the range of float64")
    return number


def _parse_function_name(token: re.Match[str]) -> str:
    if (name := token[0].lower()) == "log":
        raise _create_syntax_error(token, "its base is ambiguous, so write ln or log10")
    if name not in FUNCTIONS:
        raise _create_syntax_error(
            token, f"a product needs *, and the functions are {', '.join(sorted(FUNCTIONS))}"
        )
    return name


def _parse_symbol(token: re.Match[str]) -> str:
    if token[0] in "\"'\u201c":
        raise _create_syntax_error(token, "the quote is not closed")
    if token[0] not in _SYMBOLS:
        raise _create_syntax_error(token, "the operators are + - * / and ^")
    # `max("a", 0,5)` would otherwise be valid.
    if token.start() and _DECIMAL_COMMA_PATTERN.match(token.string, token.start() - 1):
        raise _create_syntax_error(
            token, "write a decimal point, or a space after a comma that separates arguments"
        )
    return _SYMBOLS[token[0]]


def _create_syntax_error(token: re.Match[str], reason: str) -> InvalidInputError:
    return InvalidInputError(
        f"expression {token.string[:200]!r} is invalid at {token[0][:40]!r}, character "
        f"{token.start() + 1}: {reason}"
    )


@lru_cache(maxsize=1024)
def _parse_template(template: str) -> Program:
    depth = 0
    for parenthesis in re.finditer("[()]", template):
        if (depth := depth + (1 if parenthesis[0] == "(" else -1)) > MAX_DEPTH:
            raise _create_depth_error(parenthesis.start())
    try:
        with _PARSER_LOCK:
            tree = ast.parse(template, mode="eval")
        return tuple(_iterate_steps(tree.body, 0))
    except SyntaxError as error:
        reason = "the parentheses do not match" if depth else "an operator or an operand is missing"
        raise _TemplateError((error.offset or len(template)) - 1, reason) from None


def _create_depth_error(offset: int) -> _TemplateError:
    return _TemplateError(offset, f"operations can be nested at most {MAX_DEPTH} deep")


def _iterate_steps(node: ast.expr, depth: int) -> Iterator[int | str]:
    if depth > MAX_DEPTH:
        raise _create_depth_error(node.col_offset)
    chain: list[ast.BinOp] = []
    while isinstance(node, ast.BinOp):
        chain.append(node)
        node = node.left
    match node:
        case ast.Name(id="c"):
            yield CONSTANT
        case ast.Name(id=name):
            yield int(name[1:])
        case ast.UnaryOp(op=operator, operand=operand):
            yield from _iterate_steps(operand, depth + 1)
            yield from ["negate"] if isinstance(operator, ast.USub) else []
        case ast.Call(func=ast.Name(id=name), args=arguments, keywords=[]) if name in FUNCTIONS:
            yield from _iterate_call_steps(name, arguments, node.col_offset, depth + 1)
        case _:
            raise _TemplateError(node.col_offset, "an operator is missing or misplaced")
    for operation in reversed(chain):
        yield from _iterate_steps(operation.right, depth + 1)
        yield _OPERATORS[type(operation.op)]


def _iterate_call_steps(
    name: str, arguments: list[ast.expr], offset: int, depth: int
) -> Iterator[int | str]:
    expected = "1" if name in UNARY_FUNCTIONS else "2" if name == "pow" else "2 or more"
    if expected != str(len(arguments)) and not (name in _REDUCTIONS and len(arguments) >= 2):
        raise _TemplateError(offset, f"expected {expected} argument(s), got {len(arguments)}")
    for index, argument in enumerate(arguments):
        yield from _iterate_steps(argument, depth)
        if index or name in UNARY_FUNCTIONS:
            yield "power" if name == "pow" else _REDUCTIONS.get(name, name)

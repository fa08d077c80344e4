"""Writes the generated pages of docs/reference from the code. `make docs` runs it.

A field or a constant is described by the comment directly above it, an endpoint or an error by its docstring, and a
command by its help.
"""

import inspect
import json
import re
from collections.abc import Iterable
from pathlib import Path

import msgspec
import typer
from msgspec import inspect as schema

import qlease
from qlease import analysis
from qlease.cli.application import build_app
from qlease.compiler import limits
from qlease.gateway.application import ROUTES
from qlease.gateway.options import GatewayLimits
from qlease.gateway.routes.public_routes import PublicRoutes
from qlease.model import errors, program
from qlease.model.results import OperationResult, PairRecord
from qlease.model.settings import Settings
from qlease.model.testbed import BUILT_IN_TESTBEDS, LinkOverride, ProcessorOverride, ProgramNoise, TestbedSpec
from qlease.protocol.layout_history import MUTABLE_SETTINGS

REFERENCE_DIRECTORY = Path(__file__).parent / "reference"
HEADER = "<!-- `make docs` generates this page from the code. Do not edit it. -->"

SCALAR_NAMES = {
    schema.IntType: "integer",
    schema.FloatType: "number",
    schema.StrType: "string",
    schema.BoolType: "boolean",
}
BOUND_SYMBOLS = {"gt": ">", "ge": "≥", "lt": "<", "le": "≤"}
# Gateways handle these errors themselves.
INTERNAL_ERRORS = (errors.ProgramMovedError, errors.SupersededError)


def format_table(header: list[str], rows: Iterable[Iterable[str]]) -> str:
    lines = [" | ".join(" ".join(cell.split()).replace("|", r"\|") for cell in row) for row in [header, *rows]]
    return "\n".join([f"| {lines[0]} |", "|---" * len(header) + "|", *(f"| {line} |" for line in lines[1:])])


def format_value(value: object) -> str:
    if value is None or value == "" or value == () or value is msgspec.NODEFAULT:
        return ""
    if isinstance(value, tuple) and len(value) > 2:
        return f"{len(value)} entries"
    return f"`{value:g}`" if isinstance(value, float) else f"`{json.dumps(value).strip(chr(34))}`"


def format_type(field_type: schema.Type) -> str:
    match field_type:
        case schema.UnionType(types=members):
            return " or ".join(format_type(member) for member in members if not isinstance(member, schema.NoneType))
        case schema.LiteralType(values=values):
            return ", ".join(f"`{value}`" for value in values)
        case schema.TupleType(item_types=item_types):
            return f"list of {len(item_types)}"
        case schema.VarTupleType() | schema.ListType():
            return "list"
        case schema.StructType() | schema.DictType():
            return "object"
    bounds = [(symbol, getattr(field_type, name, None)) for name, symbol in BOUND_SYMBOLS.items()]
    ranges = ", ".join(f"{symbol} {bound:.7g}" for symbol, bound in bounds if bound is not None)
    return f"{SCALAR_NAMES[type(field_type)]} {ranges}".strip()


def read_comment(owner: object, name: str) -> str:
    """Return the comment above the definition of `name` in `owner`, which is a module, or a class or its bases."""
    definer = next((base for base in getattr(owner, "__mro__", ()) if name in inspect.get_annotations(base)), owner)
    match = re.search(rf"((?:^ *#.*\n)+) *{name}\b *[:=]", inspect.getsource(definer), re.MULTILINE)
    if match is None:
        raise ValueError(f"{name} in {inspect.getfile(definer)} needs a comment above it that describes it to users")
    text = " ".join(line.strip(" #") for line in match[1].splitlines())
    return re.sub(r"journal/[\w/-]+\.md", r"[the journal](../../\g<0>)", text)


def list_fields(struct: type) -> tuple[schema.Field, ...]:
    return schema.type_info(struct).fields


def describe_input_field(struct: type, field: schema.Field) -> list[str]:
    return [f"`{field.name}`", format_type(field.type), format_value(field.default), read_comment(struct, field.name)]


def format_output_fields(struct: type) -> str:
    rows = [[f"`{item.name}`", format_type(item.type), read_comment(struct, item.name)] for item in list_fields(struct)]
    return format_table(["Field", "Type", "Meaning"], rows)


def describe_command(command: typer.core.TyperCommand, context: typer.Context) -> list[str]:
    if subcommands := getattr(command, "commands", None):
        return [
            block
            for name, subcommand in subcommands.items()
            for block in describe_command(subcommand, typer.Context(subcommand, parent=context, info_name=name))
        ]
    rows, arguments = [], []
    for parameter in command.params:
        if parameter.param_type_name == "argument":
            name = (parameter.metavar or parameter.name.upper()).strip("[]")
            arguments.append(name if parameter.required else f"[{name}]")
            record = (name, parameter.help) if parameter.help else None
        else:
            record = parameter.get_help_record(context)
        if record is not None:
            rows.append([f"`{record[0]}`", record[1]])
    blocks = [f"## {context.command_path}", f"`{' '.join([context.command_path, *arguments])}`", command.help]
    return [*blocks, format_table(["Argument", "Meaning"], rows)] if rows else blocks


def build_commands_page() -> list[str]:
    root = typer.main.get_command(build_app())
    return [
        "# Commands",
        "`qlease COMMAND --help` prints the same text. Brackets hold a default. "
        "[Command-line inputs](command-inputs.md) has the environment variables, file formats and exit statuses.",
        *describe_command(root, typer.Context(root, info_name="qlease")),
    ]


def build_settings_page() -> list[str]:
    rows = [
        [*describe_input_field(Settings, field), "" if field.name in MUTABLE_SETTINGS else "fixed"]
        for field in list_fields(Settings)
    ]
    return [
        "# Settings",
        "Give `--set KEY=VALUE` to `cluster up` or `cluster plan`, or use [`cluster set`](../cluster-changes.md). "
        "A *fixed* setting never changes after the first start, because replicas replay their logs with it.",
        "The testbed's `time_scale` stretches the durations, except where noted.",
        format_table(["Setting", "Values", "Default", "Meaning", "Fixed"], rows),
    ]


def build_testbed_page() -> list[str]:
    scopes = {"link": LinkOverride, "processor": ProcessorOverride, "program": ProgramNoise}
    rows, preset_rows = [], []
    for field in list_fields(TestbedSpec):
        field_scopes = [scope for scope, struct in scopes.items() if field.name in struct.__struct_fields__]
        rows.append([*describe_input_field(TestbedSpec, field), ", ".join(field_scopes)])
        values = [format_value(getattr(spec, field.name)) for spec in BUILT_IN_TESTBEDS.values()]
        if len(set(values)) > 1:
            preset_rows.append([f"`{field.name}`", *values])
    return [
        "# Testbed keys",
        "These are the keys of a [testbed file](../testbed.md). The last column says whether one link, one processor "
        "or one program, in its field `noise`, can have its own value.",
        format_table(["Key", "Values", "Default", "Meaning", "Override"], rows),
        "## Built-in testbeds",
        "Every other key has its default.",
        format_table(["Key", *(f"`{name}`" for name in BUILT_IN_TESTBEDS)], preset_rows),
    ]


def describe_endpoint(method: str, path: str, handler: object) -> list[str]:
    if not handler.__doc__:
        raise ValueError(f"{handler.__name__} in {inspect.getfile(handler)} needs a docstring that describes it")
    parameters = []
    for struct_name in re.findall(
        r"(?:decode_query\(call\.request\.query, |read_json\()(\w+)", inspect.getsource(handler)
    ):
        for field in list_fields(handler.__globals__[struct_name]):
            default = "required" if field.required else format_value(field.default)
            parameters.append(f"`{field.name}` ({'; '.join(filter(None, [format_type(field.type), default]))})")
    return [f"`{method} {re.sub(r':[^}]+', '', path)}`", handler.__doc__, "<br>".join(parameters)]


def build_http_page() -> list[str]:
    public_routes = [(route.method, route.path, route.handler) for route in PublicRoutes(None).list_routes()]
    error_rows = [
        [str(error.http_status), f"`{error.code}`", f"`{error.__name__}`", str(error.exit_status), error.__doc__]
        for error in vars(errors).values()
        if inspect.isclass(error) and issubclass(error, errors.QleaseError) and error not in INTERNAL_ERRORS
    ]
    submission_rows = [describe_input_field(program.Submission, field) for field in list_fields(program.Submission)]
    return [
        "# HTTP endpoints and objects",
        "[Using HTTP](http-usage.md) explains retries, batches and streams. Times are Unix seconds.",
        "## Endpoints",
        "Each needs the header `Authorization: Bearer TOKEN`. Another user's program is a 404, except to admins. "
        "The parameters of a GET are in its query, and the others in a JSON body.",
        format_table(["Request", "Action", "Parameters (values; default)"], [describe_endpoint(*r) for r in ROUTES]),
        "These need no token:",
        format_table(["Request", "Action"], [describe_endpoint(*route)[:2] for route in public_routes]),
        "## Submission",
        "The Python client and the Qiskit backend take the same fields as keyword arguments.",
        format_table(["Field", "Values", "Default", "Meaning"], submission_rows),
        "## Program",
        format_output_fields(program.ProgramStatus),
        "## Result",
        format_output_fields(OperationResult),
        "## Pair",
        format_output_fields(PairRecord),
        "## Errors",
        'The body is `{"error": {"code", "message"}}`, with `retry_after_s` and the exhausted `resource` where known. '
        "A wrong method (405), a slow upload (408) and an unknown `Expect` header (417) have the code `invalid_input`. "
        "The code `internal` means a defect, whose details are in the gateway's log.",
        format_table(["Status", "`code`", "Python class", "Exit status", "Meaning"], sorted(error_rows)),
    ]


def build_limits_page() -> list[str]:
    constants = [(limits, name) for name in vars(limits) if name.startswith("MAX_")]
    circuit_rows = [
        [f"`{name}`", f"{getattr(module, name):,}", read_comment(module, name)]
        for module, name in [(program, "MAX_TOTAL_OPERATIONS"), *constants]
    ]
    return [
        "# Limits",
        "## Submissions",
        "Input past a limit is refused with `limit_exceeded`. [Sampling](sampling.md#number-of-shots) has its own.",
        format_table(["Name", "Limit", "Quantity"], circuit_rows),
        "## Gateways",
        "Each gateway enforces these on its own. The request rate is per user. No setting changes them.",
        format_table(
            ["Name", "Limit"], [[f"`{key}`", f"{value:,.10g}"] for key, value in vars(GatewayLimits()).items()]
        ),
    ]


def describe_callable(name: str, member: object) -> list[str]:
    """Return the row of a function or a property, with the first paragraph of its docstring."""
    summary = (inspect.getdoc(member) or "").partition("\n\n")[0]
    if isinstance(member, property):
        return [f"`{name}`", summary]
    parameters = [
        parameter.replace(annotation=inspect.Parameter.empty)
        for parameter in inspect.signature(member).parameters.values()
        if parameter.name != "self"
    ]
    return [f"`{name}{inspect.Signature(parameters)}`", summary]


def build_python_page() -> list[str]:
    blocks = ["# Python classes and functions", "`help()` also shows the types, and the rest of each docstring."]
    for owner in (qlease.Client, qlease.VirtualCluster, qlease.Job, qlease.Batch, qlease.ProgramRecord):
        members = inspect.getmembers(owner, lambda member: inspect.isfunction(member) or isinstance(member, property))
        rows = [describe_callable(name, member) for name, member in members if not name.startswith("_")]
        blocks += [f"## {owner.__name__}", format_table(["Member", "Action"], rows)]
    functions = [(name, getattr(analysis, name)) for name in sorted(analysis.__all__)]
    rows = [describe_callable(name, function) for name, function in functions if inspect.isfunction(function)]
    return [*blocks, "## qlease.analysis", format_table(["Function", "Action"], rows)]


def build_pages() -> dict[Path, str]:
    """Return the text of each generated page."""
    pages = {
        "commands.md": build_commands_page(),
        "settings.md": build_settings_page(),
        "testbed-keys.md": build_testbed_page(),
        "http.md": build_http_page(),
        "python.md": build_python_page(),
        "limits.md": build_limits_page(),
    }
    return {REFERENCE_DIRECTORY / name: "\n\n".join([HEADER, *blocks]) + "\n" for name, blocks in pages.items()}


if __name__ == "__main__":
    for page_path, page_text in build_pages().items():
        page_path.write_text(page_text, encoding="utf-8")

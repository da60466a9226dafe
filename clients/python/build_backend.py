"""A PEP 517 and PEP 660 build backend without dependencies, so that pip installs the client without a package index."""

import base64
import hashlib
import io
import tarfile
import tomllib
import zipfile
from pathlib import Path

_PROJECT = tomllib.loads(Path("pyproject.toml").read_text(encoding="utf-8"))["project"]
_DISTRIBUTION = f"{_PROJECT['name']}-{_PROJECT['version']}"
_METADATA = (
    "Metadata-Version: 2.2\nName: {name}\nVersion: {version}\n"
    "Summary: {description}\nRequires-Python: {requires-python}\n"
).format_map(_PROJECT) + "".join(f"Classifier: {classifier}\n" for classifier in _PROJECT["classifiers"])
_WHEEL_METADATA = "Wheel-Version: 1.0\nGenerator: feeddb\nRoot-Is-Purelib: true\nTag: py3-none-any\n"


def build_wheel(wheel_directory: str, config_settings: object = None, metadata_directory: object = None) -> str:
    """Write a wheel and return its file name."""
    files = {path.relative_to("src").as_posix(): path.read_bytes() for path in _list_source_files()}
    return _write_wheel(wheel_directory, files)


def build_editable(wheel_directory: str, config_settings: object = None, metadata_directory: object = None) -> str:
    """Write a wheel that refers to the source directory, and return its file name."""
    return _write_wheel(wheel_directory, {"feeddb.pth": bytes(Path("src").resolve())})


def build_sdist(sdist_directory: str, config_settings: object = None) -> str:
    """Write a source distribution and return its file name."""
    file_name = f"{_DISTRIBUTION}.tar.gz"
    with tarfile.open(Path(sdist_directory, file_name), "w:gz") as archive:
        for path in [Path("pyproject.toml"), Path("build_backend.py"), *_list_source_files()]:
            archive.add(path, f"{_DISTRIBUTION}/{path.as_posix()}")
        member = tarfile.TarInfo(f"{_DISTRIBUTION}/PKG-INFO")
        member.size = len(_METADATA.encode())
        archive.addfile(member, io.BytesIO(_METADATA.encode()))
    return file_name


def _list_source_files() -> list[Path]:
    return sorted(path for path in Path("src").rglob("*") if path.suffix in (".py", ".typed"))


def _write_wheel(wheel_directory: str, files: dict[str, bytes]) -> str:
    file_name, info_directory = f"{_DISTRIBUTION}-py3-none-any.whl", f"{_DISTRIBUTION}.dist-info"
    files[f"{info_directory}/METADATA"] = _METADATA.encode()
    files[f"{info_directory}/WHEEL"] = _WHEEL_METADATA.encode()
    record = ""
    with zipfile.ZipFile(Path(wheel_directory, file_name), "w", zipfile.ZIP_DEFLATED) as archive:
        for name, content in files.items():
            archive.writestr(name, content)
            digest = base64.urlsafe_b64encode(hashlib.sha256(content).digest()).decode().rstrip("=")
            record += f"{name},sha256={digest},{len(content)}\n"
        archive.writestr(f"{info_directory}/RECORD", f"{record}{info_directory}/RECORD,,\n")
    return file_name

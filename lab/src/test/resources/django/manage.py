"""A Django project's commands, on the database whose URL comes first."""
import sys
from urllib.parse import unquote, urlsplit

from django.conf import settings
from django.core.management import execute_from_command_line

url = urlsplit(sys.argv.pop(1))
settings.configure(
    USE_TZ=True,
    DEFAULT_AUTO_FIELD="django.db.models.AutoField",
    INSTALLED_APPS=["django.contrib.contenttypes", "django.contrib.auth", "shop"],
    DATABASES={"default": {
        "ENGINE": "django.db.backends.postgresql", "HOST": url.hostname, "PORT": url.port, "NAME": url.path[1:],
        "USER": url.username, "PASSWORD": unquote(url.password or "")}})
execute_from_command_line(sys.argv)

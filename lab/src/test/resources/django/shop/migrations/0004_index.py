from django.contrib.postgres.operations import AddIndexConcurrently
from django.db import migrations, models


class Migration(migrations.Migration):
    atomic = False
    dependencies = [("shop", "0003_coupons")]
    operations = [AddIndexConcurrently("Order", models.Index(fields=["total"], name="orders_by_total"))]

from django.db import migrations, models


class Migration(migrations.Migration):
    dependencies = [("shop", "0004_index")]
    operations = [
        migrations.AlterField("Customer", "id", models.BigAutoField(primary_key=True)),
        migrations.AlterField("Order", "total", models.BigIntegerField()),
    ]
